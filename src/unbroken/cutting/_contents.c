/* Tells which of many objects hold other objects than before. snapshot.py has the same in Python, and says why. */
#define Py_LIMITED_API 0x030B0000
#include <Python.h>

#define AHEAD 24

static int visit_contents(PyObject *thing, PyObject *skipped, visitproc visit, void *argument) {
    if (PyDict_Check(thing)) {
        if (!PyDict_Size(thing)) return 0;
        PyObject *key, *value;
        for (Py_ssize_t position = 0; PyDict_Next(thing, &position, &key, &value);) {
            if (key != skipped && (visit(key, argument) || visit(value, argument))) return -1;
        }
        if (PyDict_CheckExact(thing)) return 0; /* Any other may have an order of its own. */
    }
    PyTypeObject *type = Py_TYPE(thing);
    if (!(PyType_GetFlags(type) & Py_TPFLAGS_HAVE_GC) || PyType_Check(thing)) return 0;
    traverseproc traverse = (traverseproc)PyType_GetSlot(type, Py_tp_traverse);
    return traverse ? traverse(thing, visit, argument) : 0;
}

static int append(PyObject *item, void *list) { return PyList_Append(list, item); }

static PyObject *contents(PyObject *module, PyObject *const *arguments, Py_ssize_t count) {
    if (count != 2) return PyErr_Format(PyExc_TypeError, "contents takes two arguments");
    PyObject *list = PyList_New(0);
    if (!list) return NULL;
    PyObject *result = visit_contents(arguments[0], arguments[1], append, list) ? NULL : PyList_AsTuple(list);
    Py_DECREF(list);
    return result;
}

typedef struct {
    PyObject *held;
    Py_ssize_t position, length;
} Reader;

static int differs(PyObject *item, void *argument) {
    Reader *reader = argument;
    return reader->position == reader->length || PyTuple_GetItem(reader->held, reader->position++) != item;
}

/* In Python 3.11, each change of a dictionary gives it a new version (PEP 509). Later ones leave some changes out. */
typedef struct {
    PyObject_HEAD
    Py_ssize_t used;
    uint64_t version;
} DictHead;

/* 0 if only its contents can tell. An `OrderedDict` keeps its version when it gets another order. */
static uint64_t version_of(PyObject *thing) {
    if (Py_Version >> 16 != 0x030B) return 0;
    DictHead *head = (DictHead *)thing;
    return PyDict_CheckExact(thing) || (PyDict_Check(thing) && !head->used) ? head->version : 0;
}

/* Returns -1 after an error. */
static int add_if_differing(PyObject *found, Py_ssize_t number, PyObject *thing, PyObject *held, PyObject *skipped) {
    Reader reader = {held, 0, held ? PyTuple_Size(held) : -1};
    if (reader.length < 0) return -1;
    if (!visit_contents(thing, skipped, differs, &reader) && reader.position == reader.length) return 0;
    PyObject *boxed = PyLong_FromSsize_t(number);
    int has_failed = !boxed || PyList_Append(found, boxed);
    Py_XDECREF(boxed);
    return has_failed ? -1 : 1;
}

static PyObject *differing(PyObject *module, PyObject *const *arguments, Py_ssize_t count) {
    if (count != 5) return PyErr_Format(PyExc_TypeError, "differing takes five arguments");
    PyObject *things = arguments[0], *held = arguments[1], *skipped = arguments[3];
    Py_ssize_t stop = PyLong_AsSsize_t(arguments[2]), length = PyList_Size(things);
    if (PyErr_Occurred()) return NULL;
    if (stop > length || !PyByteArray_Check(arguments[4]) || PyByteArray_Size(arguments[4]) != 8 * length) {
        return PyErr_Format(PyExc_ValueError, "the lengths do not match");
    }
    uint64_t *versions = (uint64_t *)PyByteArray_AsString(arguments[4]);
    PyObject *found = PyList_New(0);
    for (Py_ssize_t number = 0; found && number < stop; number++) {
        /* A block's pass has emptied the caches, and most things are empty tables of hooks. So the time is all misses. */
        if (number + AHEAD < stop) __builtin_prefetch((char *)PyList_GetItem(things, number + AHEAD) + 16);
        PyObject *thing = PyList_GetItem(things, number);
        uint64_t version = version_of(thing);
        if (version && version == versions[number]) continue;
        int result = add_if_differing(found, number, thing, PyList_GetItem(held, number), skipped);
        versions[number] = result ? 0 : version;
        if (result < 0) Py_CLEAR(found);
    }
    return found;
}

static PyMethodDef methods[] = {
    {"contents", (PyCFunction)contents, METH_FASTCALL},
    {"differing", (PyCFunction)differing, METH_FASTCALL},
    {NULL},
};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_contents", NULL, 0, methods};

PyMODINIT_FUNC PyInit__contents(void) { return PyModuleDef_Init(&definition); }
