// The gateway inlines main.js, and an inline module cannot be imported. The page's import map substitutes this one.

export const room = Reflect.get(globalThis, 'room');
