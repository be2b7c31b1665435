/* What the matrix products for each kind of vector have in common with their caller. */
#include <stddef.h>

typedef ptrdiff_t Size;
typedef struct { const float *at; Size down, across; } Matrix;
/* c = alpha * a * b + beta * c. One of each matrix's strides is 1, and c goes by rows that are `down` apart. */
typedef struct { Matrix a, b; float *c, alpha, beta; Size down, rows, depth, columns; } Product;

void multiply_avx2(Product whole);
void multiply_avx512(Product whole);
