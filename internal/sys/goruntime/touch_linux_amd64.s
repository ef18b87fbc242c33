#include "textflag.h"

// func touchPage(address uintptr)
TEXT ·touchPage(SB), NOSPLIT, $0-8
	CALL runtime·entersyscall(SB)
	MOVQ address+0(FP), AX
	LOCK
	ADDL $0, (AX)
	CALL runtime·exitsyscall(SB)
	RET
