"""The forms of array that test_forms.py gives to the calls."""
import dataclasses

FAMILIES = ("send", "receive", "broadcast", "start_put", "start_get", "remote", "plan",
            "checkpoint")
ANY_TYPE = ("broadcast", "checkpoint")
BLOCKING = ("send", "receive", "broadcast")
STARTED = ("start_put", "start_get")
DENSE = BLOCKING + STARTED + ("checkpoint",)
NONE = ()


@dataclasses.dataclass
class Variable:
    """`words` words of 8 bytes from the scalar `first` on, which the judge fills and watches."""
    variables: str
    first: str
    words: int
    setup: str = ""
    types: str = ""


@dataclasses.dataclass
class Form(Variable):
    """`text` selects the words `picks`, counted from 1. CALLS marks where the calls stand."""
    name: str = ""
    text: str = ""
    picks: tuple = ()
    must_work: tuple = NONE
    families: tuple = FAMILIES
    scope: str = "CALLS"
    procedures: str = ""
    is_complex: bool = False
    skipped: tuple = ()  # Numbers of calls.
    undiagnosed: tuple = NONE  # Families in which the standard forbids the form.


FORMS = []


def form(name, variable, text, picks, must_work, declare="", then="", **rest):
    fields = dataclasses.asdict(variable)
    fields["variables"] += "\n" + declare
    fields["setup"] += "\n" + then
    FORMS.append(Form(**fields, name=name, text=text, picks=tuple(picks), must_work=must_work,
                      **rest))


def named(name, variable, selector, picks, must_work, **rest):
    form(name, variable, "a", picks, must_work,
         scope=f"associate (a => {selector})\nCALLS\nend associate", **rest)


def dummy(name, variable, actual, declaration, picks, must_work, text="x", suffix="", **rest):
    form(name, variable, text, picks, must_work, scope=f"call given({actual})",
         procedures=f"subroutine given(x) {suffix}\n{declaration}\nCALLS\nend subroutine", **rest)


def result(name, variable, declaration, body, picks, must_work, **rest):
    form(name, variable, "f()", picks, must_work,
         procedures=f"function f()\n{declaration}\n{body}\nend function", **rest)


def parameterized(leftover, first="sea%depth(1)", words=4):
    return Variable("type(column(:)), allocatable, target :: sea", first, words,
                    f"call leave_behind({leftover})\nallocate (column(4) :: sea)")


ALL = (1, 2, 3, 4)
BACKWARDS = (4, 3, 2, 1)
SALT = (2, 5, 8, 11)  # Also the second row of a table with three.
REAL_PARTS = (1, 3, 5, 7)
IMAGINARY_PARTS = (2, 4, 6, 8)
WAVES = (2, 3, 5, 6, 8, 9, 11, 12)

U = Variable("real(8), target :: u(4)", "u(1)", 4)
FROM_0 = Variable("real(8), target :: u(0:3)", "u(0)", 4)
ALLOCATED = Variable("real(8), allocatable, target :: u(:)", "u(0)", 4, "allocate (u(0:3))")
TABLE = Variable("real(8), target :: t(3, 4)", "t(1, 1)", 12)
HEAP = Variable("real(8), pointer :: h(:)", "h(1)", 4, "call lf_allocate(job, h, 4)")
PRIVATE = Variable("real(8), pointer :: h(:)", "h(1)", 4,
                   "call lf_allocate(job, h, 4, symmetric=.false.)")
HEAP_TABLE = Variable("real(8), pointer :: h(:, :)", "h(1, 1)", 12,
                      "call lf_allocate(job, h, [3, 4])")
CELLS = Variable("type(cell), target :: cells(4)", "cells(1)", 12)
MANY_CELLS = Variable("type(cell), allocatable, target :: cells(:)", "cells(1)", 18,
                      "allocate (cells(6))")
ALLOCATED_CELLS = dataclasses.replace(MANY_CELLS, words=12, setup="allocate (cells(4))")
CLASS_CELLS = Variable("class(cell), allocatable, target :: cells(:)", "cells(1)%depth", 12,
                       "allocate (cells(4))")
HEAP_CELLS = Variable("real(8), pointer :: h(:)\ntype(cell), pointer :: cells(:)", "h(1)", 12,
                      "call lf_allocate(job, h, 12)\ncall as_cells(h, cells)")
WAVY = Variable("type(wavy), target :: cells(4)", "cells(1)", 12)
Z = Variable("complex(8), target :: z(4)", "z(1)", 8)
HEAP_Z = Variable("complex(8), pointer :: z(:)", "z(1)", 8, "call lf_allocate(job, z, 4)")
STATE = Variable("type(state), target :: s", "s%u(1)", 4, "allocate (s%u(4))",
                 "type :: state\nreal(8), allocatable :: u(:)\nend type")
POINTER = "real(8), pointer :: p(:)"
SHAPED = "real(8), target :: x(:)"
POINTER_DUMMY = "real(8), pointer, intent(in) :: x(:)"

# Variables and sections.
form("whole array", U, "u", ALL, DENSE)
form("scalar", Variable("real(8), target :: s", "s", 1), "s", [1], DENSE)
form("element", TABLE, "t(2, 2)", [5], DENSE)
form("lower bound 0", FROM_0, "u", ALL, DENSE)
form("negative bounds", Variable("real(8), target :: u(-4:-1)", "u(-4)", 4), "u", ALL, DENSE)
form("allocatable from 0", ALLOCATED, "u", ALL, DENSE)
form("rank 15", Variable(f"real(8), target :: u(2, {'1, ' * 13}2)", "u", 4), "u", ALL, DENSE)
form("complex array", Z, "z", range(1, 9), DENSE, is_complex=True)
form("dense section", TABLE, "t(:2, 2:2)", [4, 5], DENSE)
form("section with gaps", TABLE, "t(:2, 2:3)", [4, 5, 7, 8], BLOCKING)
form("strided section", TABLE, "t(2, :)", SALT, BLOCKING)
form("reversed section", U, "u(4:1:-1)", BACKWARDS, BLOCKING)
form("zero size", U, "u(3:2)", [], DENSE + ("plan",))
form("vector subscript", U, "u([4, 3, 2, 1])", BACKWARDS, ("send",))
form("pointer with new bounds", U, "p", ALL, DENSE, POINTER, "p(0:) => u")
form("pointer to a row", TABLE, "p", SALT, BLOCKING, POINTER, "p => t(2, :)")

# Memory from lf_allocate.
form("symmetric array", HEAP, "h", ALL, FAMILIES)
form("private array", PRIVATE, "h", ALL, DENSE + ("plan",))
form("symmetric element", HEAP, "h(2)", [2], FAMILIES)
form("symmetric strided section", HEAP_TABLE, "h(2, :)", SALT, BLOCKING + ("plan",))
form("symmetric reversed section", HEAP, "h(4:1:-1)", BACKWARDS, BLOCKING + ("plan",))
form("symmetric vector subscript", HEAP, "h([4, 3, 2, 1])", BACKWARDS, ("send",))
form("symmetric `cells%salt`", HEAP_CELLS, "cells%salt", SALT, BLOCKING)
form("pointer to symmetric `cells%salt`", HEAP_CELLS, "p", SALT, NONE, POINTER, "p => cells%salt")
form("symmetric `z%re`", HEAP_Z, "z%re", REAL_PARTS, BLOCKING)

# Components.
form("allocatable component", STATE, "s%u", ALL, DENSE)
form("component of an element", CELLS, "cells(2)%salt", [5], DENSE)
form("`cells%salt`", CELLS, "cells%salt", SALT, BLOCKING)
form("`cells(2:2)%salt`", CELLS, "cells(2:2)%salt", [5], BLOCKING)
form("allocatable `cells(2:5)%salt`", MANY_CELLS, "cells(2:5)%salt", [5, 8, 11, 14], BLOCKING)
form("allocatable `cells%salt`", ALLOCATED_CELLS, "cells%salt", SALT, BLOCKING)
form("polymorphic `cells%salt`", CLASS_CELLS, "cells%salt", SALT, BLOCKING)
form("complex `cells%wave`", WAVY, "cells%wave", WAVES, BLOCKING, is_complex=True)
form("`sheet(::2, :)%wave`", Variable("type(wavy), target :: sheet(3, 2)", "sheet", 18),
     "sheet(::2, :)%wave", [2, 3, 8, 9, 11, 12, 17, 18], BLOCKING, is_complex=True)
form("`cells%layers(2)`", Variable("type(stack), target :: cells(4)", "cells", 12, "",
                                   "type :: stack\nreal(8) :: layers(3)\nend type"),
     "cells%layers(2)", SALT, BLOCKING)
form("`s%cells%salt`",
     Variable("type(ocean), target :: s", "s%cells(1)", 12, "allocate (s%cells(4))",
              "type :: ocean\ntype(cell), allocatable :: cells(:)\nend type"),
     "s%cells%salt", SALT, BLOCKING)
form("`z%re`", Z, "z%re", REAL_PARTS, BLOCKING)
form("`z%im`", Z, "z%im", IMAGINARY_PARTS, NONE)
form("pointer to `cells%salt`", CELLS, "p", SALT, BLOCKING, POINTER, "p => cells%salt")
form("section of that pointer", MANY_CELLS, "p(2:5)", [5, 8, 11, 14], BLOCKING, POINTER,
     "p => cells%salt")
form("pointer to `cells%wave`", WAVY, "p", WAVES, BLOCKING, "complex(8), pointer :: p(:)",
     "p => cells%wave", is_complex=True)
form("pointer to `z%re`", Z, "p", REAL_PARTS, NONE, POINTER, "p => z%re")

# Parameterized types, whose descriptors hold what the block held before.
for leftover in (0, 8, 24, -99):
    form(f"`sea%depth`, leftover {leftover}", parameterized(leftover), "sea%depth", ALL, NONE)
    form(f"every other of a pointer to it, leftover {leftover}", parameterized(leftover), "p(::2)",
         [1, 3], NONE, POINTER, "p => sea%depth")
form("`sea%cells%salt`, leftover 8", parameterized(8, "sea%cells(1)", 12), "sea%cells%salt", SALT,
     NONE)
form("`sea%waves%re`, leftover 8", parameterized(8, "sea%waves(1)", 8), "sea%waves%re", REAL_PARTS,
     NONE)
form("`sea%depth(1:n)`", parameterized(24), "sea%depth(1:4)", ALL, NONE)
named("name of `sea%depth`", parameterized(24), "sea%depth", ALL, BLOCKING)

# Associate names.
named("name of an array", ALLOCATED, "u", ALL, DENSE)
named("name of an allocatable component", STATE, "s%u", ALL, DENSE)
named("name of a strided section", TABLE, "t(2, :)", SALT, BLOCKING)
named("name of a symmetric section", HEAP_TABLE, "h(:2, 2)", [4, 5], FAMILIES[:-1])
named("name of `cells%salt`", CELLS, "cells%salt", SALT, BLOCKING)
named("name of `z%im`", Z, "z%im", IMAGINARY_PARTS, BLOCKING)
named("name of an expression", U, "u + 0", ALL, ("send",))
named("name of a vector subscript", U, "u([4, 3, 2, 1])", BACKWARDS, ("send",),
      undiagnosed=("checkpoint",))
named("name of a dense section", TABLE, "t(:2, 2)", [4, 5], DENSE)
named("name of an element", TABLE, "t(2, 2)", [5], DENSE)
named("name of a pointer", HEAP, "h", ALL, FAMILIES[:-1])

# Expressions and results.
form("`u + 0`", ALLOCATED, "u + 0", ALL, ("send",))
form("scalar expression", U, "u(2) + 0", [2], ("send",))
form("`(u)`", U, "(u)", ALL, ("send",))
form("array constructor", U, "[u]", ALL, ("send",))
form("`pack`", U, "pack(u, u > 0)", ALL, ("send",))
form("`spread`", U, "spread(u, 2, 1)", ALL, ("send",))
form("`reshape`", U, "reshape(u, [2, 2])", ALL, ("send",))
form("`cshift`", U, "cshift(u, 1)", [2, 3, 4, 1], ("send",))
form("`transpose`", TABLE, "transpose(t(:2, :2))", [1, 4, 2, 5], ("send",))
form("`sum` along a dimension", TABLE, "sum(t(2:2, :), 1)", SALT, ("send",))
result("array result", U, "real(8) :: f(4)", "f = u", ALL, ("send",))
result("allocatable result", U, "real(8), allocatable :: f(:)", "f = u", ALL, ("send",))
result("result with TARGET", U, "real(8), allocatable, target :: f(:)", "f = u", ALL, ("send",),
       undiagnosed=("checkpoint",))
result("pointer result from 0", U, "real(8), pointer :: f(:)", "f(0:) => u", ALL, DENSE)
result("symmetric pointer result from 0", HEAP, "real(8), pointer :: f(:)", "f(0:) => h", ALL,
       FAMILIES)
result("pointer result of `cells%salt`", CELLS, "real(8), pointer :: f(:)", "f => cells%salt", SALT,
       NONE)

# Dummies. A plan or transfer is finished after their procedure has returned.
dummy("dummy", U, "u", SHAPED, ALL, DENSE)
dummy("dummy without TARGET", U, "u", "real(8) :: x(:)", ALL, BLOCKING + STARTED)
dummy("dummy of INTENT(IN)", U, "u", "real(8), intent(in), target :: x(:)", ALL,
      ("send", "checkpoint"), skipped=(39,))
dummy("dummy of a symmetric array", HEAP, "h", SHAPED, ALL, FAMILIES)
dummy("dummy of `sea%depth`", parameterized(24), "sea%depth", SHAPED, ALL, DENSE)
dummy("dummy of a strided section", TABLE, "t(2, :)", SHAPED, SALT, BLOCKING)
dummy("dummy's copy of `cells%salt`", CELLS, "cells%salt", SHAPED, SALT, BLOCKING)
dummy("dummy's copy of allocatable `cells%salt`", ALLOCATED_CELLS, "cells%salt", SHAPED, SALT,
      BLOCKING)
dummy("dummy's copy of symmetric `cells%salt`", HEAP_CELLS, "cells%salt", SHAPED, SALT, BLOCKING)
dummy("explicit-shape copy of a symmetric row", HEAP_TABLE, "h(2, :)", "real(8), target :: x(4)",
      SALT, DENSE)
dummy("CONTIGUOUS copy of a symmetric row", HEAP_TABLE, "h(2, :)",
      "real(8), target, contiguous :: x(:)", SALT, DENSE)
# Only the root would refuse this one in a scatter or gather, and the other rank would wait.
dummy("dummy of assumed size", U, "u", "real(8), target :: x(*)", ALL, NONE,
      skipped=(5, 6, 7, 15, 17, 18))
dummy("component of a dummy", CELLS, "cells", "type(cell), target :: x(:)", SALT, BLOCKING,
      text="x%salt")
dummy("dummy of assumed rank", U, "u", "real(8), target :: x(..)", ALL, DENSE)
dummy("pointer dummy", U, "u", POINTER_DUMMY, ALL, DENSE)
dummy("pointer dummy given `z%re`", Z, "z%re", POINTER_DUMMY, REAL_PARTS, NONE)
dummy("pointer dummy given `z%im`", Z, "z%im", POINTER_DUMMY, IMAGINARY_PARTS, NONE)
dummy("pointer dummy given `cells%salt`", CELLS, "cells%salt", POINTER_DUMMY, SALT, NONE)
dummy("pointer dummy given a pointer to it", CELLS, "p", POINTER_DUMMY, SALT, NONE,
      declare=POINTER, then="p => cells%salt")
dummy("section of that dummy", MANY_CELLS, "p", POINTER_DUMMY, [5, 8, 11, 14], NONE, text="x(2:5)",
      declare=POINTER, then="p => cells%salt")
dummy("reversed section of that dummy", CELLS, "p", POINTER_DUMMY, SALT[::-1], NONE,
      text="x(4:1:-1)", declare=POINTER, then="p => cells%salt")
dummy("one-element section of that dummy", MANY_CELLS, "p", POINTER_DUMMY, [5], NONE,
      text="x(2:2)", declare=POINTER, then="p => cells%salt")
dummy("BIND(C) dummy", U, "u", "real(c_double), target :: x(:)", ALL, DENSE, suffix="bind(c)")
dummy("BIND(C) dummy of a strided section", TABLE, "t(2, :)", "real(c_double), target :: x(:)",
      SALT, BLOCKING, suffix="bind(c)")
dummy("BIND(C) dummy of `cells%salt`", CELLS, "cells%salt", "real(c_double), target :: x(:)", SALT,
      NONE, suffix="bind(c)")
dummy("BIND(C) dummy of a pointer to `cells(4:1:-1)%wave`", WAVY, "p",
      "complex(c_double), target :: x(:)", [11, 12, 8, 9, 5, 6, 2, 3], NONE, suffix="bind(c)",
      declare="complex(8), pointer :: p(:)", then="p => cells(4:1:-1)%wave", is_complex=True)
dummy("BIND(C) dummy of `sea%depth`", parameterized(0), "sea%depth",
      "real(c_double), target :: x(:)", ALL, NONE, suffix="bind(c)")


# Types that are only broadcast and saved.
def other_type(name, declaration, first, words, text, picks, must_work, setup="", types=""):
    form(name, Variable(declaration, first, words, setup, types), text, picks, must_work,
         families=ANY_TYPE)


LABEL = "type :: label\nreal(8) :: depth\ncharacter(8) :: name\nend type"
LABELS = "type(label), target :: cells(4)"
STRINGS = "character(16), target :: c(4)"
other_type("logicals", "logical, target :: b(8)", "b", 4, "b", ALL, ANY_TYPE)
other_type("strided logicals", "logical(8), target :: b(3, 4)", "b", 12, "b(2, :)", SALT,
           ("broadcast",))
other_type("string", "character(32), target :: c", "c", 4, "c", ALL, ANY_TYPE)
other_type("substring", "character(32), target :: c", "c", 4, "c(9:24)", [2, 3], ANY_TYPE)
other_type("empty string", "character(32), target :: c", "c", 4, "c(9:8)", [], ANY_TYPE)
other_type("strings", STRINGS, "c", 8, "c(2:3)", [3, 4, 5, 6], ANY_TYPE)
other_type("strided strings", STRINGS, "c", 8, "c(::2)", [1, 2, 5, 6], ("broadcast",))
other_type("substrings", STRINGS, "c", 8, "c(:)(9:)", IMAGINARY_PARTS, ("broadcast",))
other_type("substring of one of them", STRINGS, "c", 8, "c(2)(9:)", [4], ANY_TYPE)
other_type("wide strings", "character(4, 4), target :: c(2)", "c", 4, "c", ALL, ANY_TYPE)
other_type("string of deferred length", "character(:), allocatable, target :: c", "c", 4, "c", ALL,
           ("broadcast",), "allocate (character(32) :: c)")
other_type("strings of deferred length", "character(:), allocatable, target :: c(:)", "c", 4, "c",
           ALL, ("broadcast",), "allocate (character(16) :: c(2))")
other_type("`cells%name`", LABELS, "cells", 8, "cells%name", IMAGINARY_PARTS, ("broadcast",),
           types=LABEL)
other_type("`cells(2:2)%name`", LABELS, "cells", 8, "cells(2:2)%name", [4], NONE, types=LABEL)
other_type("one of a pointer to `cells%name`", LABELS + "\ncharacter(8), pointer :: p(:)", "cells",
           8, "p(2:2)", [4], NONE, "p => cells%name", LABEL)
other_type("substring of deferred length", "character(:), allocatable, target :: c", "c", 4,
           "c(9:24)", [2, 3], ("broadcast",), "allocate (character(32) :: c)")
other_type("`trim`", "character(32), target :: c", "c", 4, "trim(c)", ALL, NONE)
other_type("derived type", CELLS.variables, "cells", 12, "cells(2)", [4, 5, 6], NONE)
other_type("`class(*)`", "real(8), target :: u(4)\nclass(*), pointer :: p(:)", "u", 4, "p", ALL,
           NONE, "p => u")
other_type("type with a pointer", "real(8), target :: u\ntype(link), target :: s", "u", 1, "s", [1],
           NONE, "s%p => u", "type :: link\nreal(8), pointer :: p\nend type")
other_type("type with a length", "type(column(4)), target :: sea", "sea%depth(1)", 4, "sea", ALL,
           NONE)
other_type("`lf_bytes`", "type(pair), target :: s(2)", "s", 4, "lf_bytes(c_loc(s), c_sizeof(s))",
           ALL, ANY_TYPE, types="type, bind(c) :: pair\nreal(c_double) :: x, y\nend type")
