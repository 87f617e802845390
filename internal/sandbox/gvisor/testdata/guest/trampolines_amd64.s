#include "textflag.h"

// gVisor gives a trampoline to each such pair of instructions that runs often. A page holds 51.
#define GETPID MOVL $39, AX; SYSCALL
#define FIVE(x) x; x; x; x; x

TEXT ·getpids(SB), NOSPLIT, $0-0
	FIVE(FIVE(FIVE(GETPID)))
	FIVE(FIVE(GETPID))
	FIVE(GETPID)
	RET

TEXT ·spin(SB), NOSPLIT, $8-24
	MOVQ turns+0(FP), R12
	MOVQ threads+8(FP), R13
	MOVL $57, AX // fork
	SYSCALL
	TESTQ AX, AX
	JZ child
	MOVQ AX, pid+16(FP)
	RET

child:
	// Block all signals, since Go's handlers cannot run here.
	MOVQ $-1, 0(SP)
	MOVQ $0, DI
	MOVQ SP, SI
	MOVQ $0, DX
	MOVQ $8, R10
	MOVL $14, AX // rt_sigprocmask
	SYSCALL

another:
	DECQ R13
	JZ turn
	MOVQ $0x10900, DI // CLONE_VM, CLONE_SIGHAND and CLONE_THREAD
	MOVQ $0, SI
	MOVL $56, AX // clone
	SYSCALL
	TESTQ AX, AX
	JNZ another

turn:
	GETPID
	LOCK
	INCQ (R12)
	JMP turn
