#include "textflag.h"

// func requestRange(address, size uintptr)
TEXT ·requestRange(SB), NOSPLIT, $0-16
	MOVD address+0(FP), R0
	MOVD size+8(FP), R1
	CBZ  R0, done
	ADD  R0, R1
	AND  $-64, R0

loop:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  loop

done:
	RET
