/* `sum_of_words` of word_hash.py, at the speed of memory. */
#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <stdint.h>
#include <string.h>

static inline uint64_t mix(uint64_t word, uint64_t place) {
    word += (place + 1) * 0x9E3779B97F4A7C15u;
    word = (word ^ word >> 30) * 0xBF58476D1CE4E5B9u;
    word = (word ^ word >> 27) * 0x94D049BB133111EBu;
    return word ^ word >> 31;
}

#if defined(__x86_64__) && defined(__GLIBC__)
__attribute__((target_clones("avx512f", "avx2", "default")))
#endif
static uint64_t add_up(const char *bytes, size_t size, uint64_t first) {
    uint64_t total = 0, word;
    size_t whole = size / 8;
    for (size_t i = 0; i < whole; i++) {
        memcpy(&word, bytes + 8 * i, 8);
        total += mix(word, first + i);
    }
    if (size % 8) {
        word = 0;
        memcpy(&word, bytes + 8 * whole, size % 8);
        total += mix(word, first + whole);
    }
    return total;
}

static PyObject *sum_of_words(PyObject *module, PyObject *arguments) {
    Py_buffer data;
    unsigned long long first, total;
    if (!PyArg_ParseTuple(arguments, "y*K", &data, &first)) return NULL;
    if (data.len < 1 << 16) { /* Taking the GIL back could take much longer than this. */
        total = add_up(data.buf, data.len, first);
    } else {
        Py_BEGIN_ALLOW_THREADS
        total = add_up(data.buf, data.len, first);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&data);
    return PyLong_FromUnsignedLongLong(total);
}

static PyMethodDef methods[] = {{"sum_of_words", sum_of_words, METH_VARARGS, NULL}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_word_hash", NULL, 0, methods};

PyMODINIT_FUNC PyInit__word_hash(void) { return PyModuleDef_Init(&definition); }
