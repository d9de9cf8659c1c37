#include "textflag.h"

// func requestRange(address, size uintptr)
TEXT ·requestRange(SB), NOSPLIT, $0-16
	MOVQ  address+0(FP), AX
	MOVQ  size+8(FP), BX
	TESTQ AX, AX
	JZ    done
	ADDQ  AX, BX
	ANDQ  $-64, AX

loop:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         loop

done:
	RET
