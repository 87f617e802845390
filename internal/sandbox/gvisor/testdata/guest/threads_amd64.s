#include "textflag.h"

TEXT ·extendedFeatures(SB), NOSPLIT, $0-4
	MOVL $7, AX
	MOVL $0, CX
	CPUID
	MOVL BX, features+0(FP)
	RET
