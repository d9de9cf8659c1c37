// Package shedding decides how much video each session gives up while its event loop is short of CPU.
package shedding
