/* Puts Unbroken's float32 GEMM in the place of MKL's, for PyTorch only. __init__.py decides when. */
#define Py_LIMITED_API 0x030B0000
#include <Python.h>

#include "../linking.h"
#include "gemm.h"

typedef void Sgemm(const char *, const char *, const int *, const int *, const int *, const float *, const float *,
                   const int *, const float *, const int *, const float *, float *, const int *);
static Sgemm *stock;
static void (*multiply)(Gemm);

static Matrix by_rows(const char *flag, const float *at, int stride) {
    return *flag == 'n' || *flag == 'N' ? (Matrix){at, stride, 1} : (Matrix){at, 1, stride};
}

/* BLAS is column-major. Read as row-major, each of its matrices is transposed, so a and b change places. */
static void sgemm(const char *flag_a, const char *flag_b, const int *m, const int *n, const int *k, const float *alpha,
                  const float *a, const int *lda, const float *b, const int *ldb, const float *beta, float *c,
                  const int *ldc) {
    if (*m < 16 || *n < 32 || *k < 1 || *alpha == 0) /* Too thin to pay for the packing. */
        stock(flag_a, flag_b, m, n, k, alpha, a, lda, b, ldb, beta, c, ldc);
    else
        multiply((Gemm){by_rows(flag_b, b, *ldb), by_rows(flag_a, a, *lda), c, *alpha, *beta, *ldc, *n, *k, *m});
}

static PyObject *install(PyObject *module, PyObject *wide) {
    if (!redirect("libtorch_cpu.so", "sgemm_", sgemm)) Py_RETURN_FALSE;
    stock = dlsym(dlopen("libtorch_cpu.so", RTLD_NOW | RTLD_NOLOAD), "sgemm_");
    multiply = wide == Py_True ? multiply_avx512 : multiply_avx2;
    Py_RETURN_TRUE;
}

static PyObject *installed(PyObject *module, PyObject *nothing) { return PyBool_FromLong(stock != NULL); }

static PyMethodDef methods[] = {{"install", install, METH_O}, {"installed", installed, METH_NOARGS}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_native", NULL, 0, methods};

PyMODINIT_FUNC PyInit__native(void) { return PyModuleDef_Init(&definition); }
