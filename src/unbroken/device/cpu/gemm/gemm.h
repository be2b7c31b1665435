/* The types that the AVX2 and AVX-512 GEMMs share with their caller. */
#include <stddef.h>

typedef ptrdiff_t Size;
/* `down` and `across` are the strides between rows and between columns, in elements. */
typedef struct { const float *at; Size down, across; } Matrix;
/* c = alpha * a * b + beta * c. One of each matrix's strides is 1, and c is row-major with a row stride of `down`. */
typedef struct { Matrix a, b; float *c, alpha, beta; Size down, rows, depth, columns; } Gemm;

void multiply_avx2(Gemm gemm);
void multiply_avx512(Gemm gemm);
