/* Puts Unbroken's float32 GEMM in the place of MKL's, for PyTorch only. __init__.py decides when. */
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <dlfcn.h>
#include <link.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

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

/* The entry of a library's global offset table through which it calls the function with this name. */
static void **entry_of(struct link_map *library, const char *name) {
    ElfW(Addr) table[DT_NUM] = {0};
    for (ElfW(Dyn) *one = library->l_ld; one->d_tag != DT_NULL; one++)
        if (one->d_tag < DT_NUM) table[one->d_tag] = one->d_un.d_ptr;
    if (table[DT_JMPREL] < library->l_addr) return NULL; /* Only glibc's loader turns these into addresses. */
    ElfW(Rela) *entries = (void *)table[DT_JMPREL];
    ElfW(Sym) *symbols = (void *)table[DT_SYMTAB];
    for (size_t i = 0; i < table[DT_PLTRELSZ] / sizeof *entries; i++)
        if (!strcmp((char *)table[DT_STRTAB] + symbols[ELF64_R_SYM(entries[i].r_info)].st_name, name))
            return (void **)(library->l_addr + entries[i].r_offset);
    return NULL;
}

static PyObject *install(PyObject *module, PyObject *wide) {
    void *torch = dlopen("libtorch_cpu.so", RTLD_NOW | RTLD_NOLOAD), **entry;
    struct link_map *library;
    if (!torch || dlinfo(torch, RTLD_DI_LINKMAP, &library) || !(entry = entry_of(library, "sgemm_"))) Py_RETURN_FALSE;
    if (mprotect((void *)((uintptr_t)entry & -getpagesize()), 1, PROT_READ | PROT_WRITE)) Py_RETURN_FALSE;
    stock = dlsym(torch, "sgemm_");
    multiply = wide == Py_True ? multiply_avx512 : multiply_avx2;
    *entry = sgemm;
    Py_RETURN_TRUE;
}

static PyObject *installed(PyObject *module, PyObject *nothing) { return PyBool_FromLong(stock != NULL); }

static PyMethodDef methods[] = {{"install", install, METH_O}, {"installed", installed, METH_NOARGS}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_native", NULL, 0, methods};

PyMODINIT_FUNC PyInit__native(void) { return PyModuleDef_Init(&definition); }
