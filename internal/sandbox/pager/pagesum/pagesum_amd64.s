#include "textflag.h"

// PASS adds the four products of the 32 bytes in Y4 to the four lanes of sum.
#define PASS(keyOffset, sum) \
	VPADDD   keyOffset(DX)(CX*1), Y4, Y5 \
	VPSRLQ   $32, Y5, Y6                 \
	VPMULUDQ Y5, Y6, Y5                  \
	VPADDQ   Y5, sum, sum

// STORE adds up the four lanes of sum, whose lower half is low.
#define STORE(sum, low, offset) \
	VEXTRACTI128 $1, sum, X4  \
	VPADDQ       X4, low, low \
	VPSRLDQ      $8, low, X4  \
	VPADDQ       X4, low, low \
	VMOVQ        low, offset(DI)

// func nhAVX2(s *sums, p *page, k *key)
TEXT ·nhAVX2(SB), NOSPLIT, $0-24
	MOVQ  s+0(FP), DI
	MOVQ  p+8(FP), SI
	MOVQ  k+16(FP), DX
	VPXOR Y0, Y0, Y0
	VPXOR Y1, Y1, Y1
	VPXOR Y2, Y2, Y2
	VPXOR Y3, Y3, Y3
	XORQ  CX, CX

next:
	VMOVDQU (SI)(CX*1), Y4
	PASS(0, Y0)
	PASS(32, Y1)
	PASS(64, Y2)
	PASS(96, Y3)
	ADDQ    $32, CX
	CMPQ    CX, $4096
	JB      next

	STORE(Y0, X0, 0)
	STORE(Y1, X1, 8)
	STORE(Y2, X2, 16)
	STORE(Y3, X3, 24)
	VZEROUPPER
	RET
