#include "textflag.h"
TEXT ·rdtscp(SB),NOSPLIT,$0-12
	RDTSCP
	SHLQ $32, DX
	ORQ DX, AX
	MOVQ AX, ret+0(FP)
	MOVL CX, ret1+8(FP)
	RET
TEXT ·PrefetchW(SB),NOSPLIT,$0-24
	MOVQ lines_base+0(FP), SI
	MOVQ lines_len+8(FP), CX
loop:
	TESTQ CX, CX
	JZ done
	MOVQ (SI), AX
	BYTE $0x0f; BYTE $0x0d; BYTE $0x08
	ADDQ $8, SI
	DECQ CX
	JMP loop
done:
	RET
