#include "textflag.h"

// func LoadRanges(ranges ...Range)
TEXT ·LoadRanges(SB), NOSPLIT, $0-24
	MOVQ ranges_base+0(FP), SI
	MOVQ ranges_len+8(FP), DX

nextRange:
	DECQ DX
	JS   done
	MOVQ (SI), AX
	ADDQ $8, SI

	// The line count in the low bits does not change which line AX addresses.
	MOVQ AX, CX
	ANDQ $63, CX
	JZ   nextRange

nextLine:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	DECQ       CX
	JNZ        nextLine
	JMP        nextRange

done:
	RET
