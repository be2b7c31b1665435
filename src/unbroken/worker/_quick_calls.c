/* The quick way to announce a call into the user's code. quick_calls.py says when it is taken. */
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <string.h>
#include <time.h>

/* `_Gate` in quick_calls.py mirrors this. */
typedef struct {
    uint64_t *serial; /* In the watchdog's page, like `record`. */
    char *record;
    double open_until, began; /* As `time.monotonic` counts. */
    int is_barred;
} Gate;

/* It keeps the GIL, so other threads see either all of its effect or none. */
static PyObject *announce(PyObject *module, PyObject *const *arguments, Py_ssize_t count) {
    if (count != 4) return PyErr_Format(PyExc_TypeError, "announce takes four arguments");
    Gate *gate = PyLong_AsVoidPtr(arguments[0]);
    if (!gate) return NULL;
    PyObject *records = arguments[1], *in_full = arguments[2], *name = arguments[3];
    PyObject *record = PyDict_GetItem(records, name);
    struct timespec clock;
    clock_gettime(CLOCK_MONOTONIC, &clock);
    double now = clock.tv_sec + clock.tv_nsec * 1e-9;
    if (!record || gate->is_barred || now >= gate->open_until) return PyObject_CallFunctionObjArgs(in_full, name, NULL);
    gate->began = now;
    ++*gate->serial;
    memcpy(gate->record, PyBytes_AsString(record), PyBytes_Size(record));
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {{"announce", (PyCFunction)announce, METH_FASTCALL}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_quick_calls", NULL, 0, methods};

PyMODINIT_FUNC PyInit__quick_calls(void) { return PyModuleDef_Init(&definition); }
