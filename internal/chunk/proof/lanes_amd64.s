#include "textflag.h"

// The compression function of the BLAKE3 specification, section 2.2, on eight leaves at once. Each
// register holds one word of every leaf: Y0 to Y15 are the state, and Y16 to Y31 the block.

#define MIX(a, b, c, d, word, firstRotation, secondRotation) \
	VPADDD word, a, a;           \
	VPADDD b, a, a;              \
	VPXORD a, d, d;              \
	VPRORD $firstRotation, d, d; \
	VPADDD d, c, c;              \
	VPXORD c, b, b;              \
	VPRORD $secondRotation, b, b

#define COLUMNS(w0, w1, w2, w3, firstRotation, secondRotation) \
	MIX(Y0, Y4, Y8, Y12, w0, firstRotation, secondRotation);  \
	MIX(Y1, Y5, Y9, Y13, w1, firstRotation, secondRotation);  \
	MIX(Y2, Y6, Y10, Y14, w2, firstRotation, secondRotation); \
	MIX(Y3, Y7, Y11, Y15, w3, firstRotation, secondRotation)

#define DIAGONALS(w0, w1, w2, w3, firstRotation, secondRotation) \
	MIX(Y0, Y5, Y10, Y15, w0, firstRotation, secondRotation); \
	MIX(Y1, Y6, Y11, Y12, w1, firstRotation, secondRotation); \
	MIX(Y2, Y7, Y8, Y13, w2, firstRotation, secondRotation);  \
	MIX(Y3, Y4, Y9, Y14, w3, firstRotation, secondRotation)

#define ROUND(m0, m1, m2, m3, m4, m5, m6, m7, m8, m9, m10, m11, m12, m13, m14, m15) \
	COLUMNS(m0, m2, m4, m6, 16, 12);      \
	COLUMNS(m1, m3, m5, m7, 8, 7);        \
	DIAGONALS(m8, m10, m12, m14, 16, 12); \
	DIAGONALS(m9, m11, m13, m15, 8, 7)

#define LOAD_LANES(lane, offset, lowHalf, whole) \
	MOVQ         (8*lane)(SI), R8;          \
	MOVQ         (8*lane+32)(SI), R9;       \
	VMOVDQU      offset(R8)(CX*1), lowHalf; \
	VINSERTI32X4 $1, offset(R9)(CX*1), whole, whole

// LOAD_WORDS transposes the four words at offset of each lane's block. It overwrites Y8 to Y15.
#define LOAD_WORDS(offset, w0, w1, w2, w3) \
	LOAD_LANES(0, offset, X8, Y8);   \
	LOAD_LANES(1, offset, X9, Y9);   \
	LOAD_LANES(2, offset, X10, Y10); \
	LOAD_LANES(3, offset, X11, Y11); \
	VPUNPCKLDQ  Y9, Y8, Y12;         \
	VPUNPCKHDQ  Y9, Y8, Y13;         \
	VPUNPCKLDQ  Y11, Y10, Y14;       \
	VPUNPCKHDQ  Y11, Y10, Y15;       \
	VPUNPCKLQDQ Y14, Y12, w0;        \
	VPUNPCKHQDQ Y14, Y12, w1;        \
	VPUNPCKLQDQ Y15, Y13, w2;        \
	VPUNPCKHQDQ Y15, Y13, w3

#define BROADCAST_WORDS(offset, w0, w1, w2, w3) \
	VPBROADCASTD offset(BX), w0;     \
	VPBROADCASTD (offset+4)(BX), w1; \
	VPBROADCASTD (offset+8)(BX), w2; \
	VPBROADCASTD (offset+12)(BX), w3

#define BLOCK_SIZE 64
#define LEAF_SIZE 1024
#define CHUNK_START 1
#define CHUNK_END 2

// func compressLanes(words *[8][8]uint32, leaves *[8]*[1024]byte, counters *[2][8]uint32, iv *[8]uint32)
TEXT ·compressLanes(SB), NOSPLIT, $0-32
	MOVQ words+0(FP), DI
	MOVQ leaves+8(FP), SI
	MOVQ counters+16(FP), DX
	MOVQ iv+24(FP), BX
	BROADCAST_WORDS(0, Y0, Y1, Y2, Y3)
	BROADCAST_WORDS(16, Y4, Y5, Y6, Y7)
	MOVL $BLOCK_SIZE, R10
	MOVL $CHUNK_END, R11

	// AX holds the flags of the block, and CX its offset in the leaf.
	MOVL $CHUNK_START, AX
	XORL CX, CX

block:
	LOAD_WORDS(0, Y16, Y17, Y18, Y19)
	LOAD_WORDS(16, Y20, Y21, Y22, Y23)
	LOAD_WORDS(32, Y24, Y25, Y26, Y27)
	LOAD_WORDS(48, Y28, Y29, Y30, Y31)
	BROADCAST_WORDS(0, Y8, Y9, Y10, Y11)
	VMOVDQU      (DX), Y12
	VMOVDQU      32(DX), Y13
	VPBROADCASTD R10, Y14
	VPBROADCASTD AX, Y15

	ROUND(Y16, Y17, Y18, Y19, Y20, Y21, Y22, Y23, Y24, Y25, Y26, Y27, Y28, Y29, Y30, Y31)
	ROUND(Y18, Y22, Y19, Y26, Y23, Y16, Y20, Y29, Y17, Y27, Y28, Y21, Y25, Y30, Y31, Y24)
	ROUND(Y19, Y20, Y26, Y28, Y29, Y18, Y23, Y30, Y22, Y21, Y25, Y16, Y27, Y31, Y24, Y17)
	ROUND(Y26, Y23, Y28, Y25, Y30, Y19, Y29, Y31, Y20, Y16, Y27, Y18, Y21, Y24, Y17, Y22)
	ROUND(Y28, Y29, Y25, Y27, Y31, Y26, Y30, Y24, Y23, Y18, Y21, Y19, Y16, Y17, Y22, Y20)
	ROUND(Y25, Y30, Y27, Y21, Y24, Y28, Y31, Y17, Y29, Y19, Y16, Y26, Y18, Y22, Y20, Y23)
	ROUND(Y27, Y31, Y21, Y16, Y17, Y25, Y24, Y22, Y30, Y26, Y18, Y28, Y19, Y20, Y23, Y29)

	VPXOR Y8, Y0, Y0
	VPXOR Y9, Y1, Y1
	VPXOR Y10, Y2, Y2
	VPXOR Y11, Y3, Y3
	VPXOR Y12, Y4, Y4
	VPXOR Y13, Y5, Y5
	VPXOR Y14, Y6, Y6
	VPXOR Y15, Y7, Y7

	XORL    AX, AX
	ADDQ    $BLOCK_SIZE, CX
	CMPQ    CX, $(LEAF_SIZE-BLOCK_SIZE)
	CMOVLEQ R11, AX
	JLE     block

	VMOVDQU Y0, 0(DI)
	VMOVDQU Y1, 32(DI)
	VMOVDQU Y2, 64(DI)
	VMOVDQU Y3, 96(DI)
	VMOVDQU Y4, 128(DI)
	VMOVDQU Y5, 160(DI)
	VMOVDQU Y6, 192(DI)
	VMOVDQU Y7, 224(DI)
	VZEROUPPER
	RET
