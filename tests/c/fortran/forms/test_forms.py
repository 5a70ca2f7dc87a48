"""Gives every form of array in form_list.py to every call that takes memory.

Each family of calls must be right, be refused, or fail to compile. A form also names the families
that must be right. Two forms are no valid argument of lf_array, and gfortran fails to say so: see
journal/fortran-arguments.md. The output is a table, for the compiler that built the module.
"""
import argparse
import concurrent.futures
import os
import pathlib
import subprocess
import sys
import tempfile

from form_list import FAMILIES, FORMS

HERE = pathlib.Path(__file__).resolve().parent

# These deal an array out to the two ranks, or gather its halves, so they take no single element.
DEALING_CALLS = (1, 5, 11, 13, 17, 20, 32, 33, 37)

PROGRAM = """\
module variables
use forms
implicit none
type :: wavy
  real(8) :: depth
  complex(8) :: wave
end type
type :: column(length)
  integer, len :: length
  real(8) :: depth(length)
  type(cell) :: cells(length)
  complex(8) :: waves(length)
end type
{form.types}
end module

program form
use variables
implicit none
integer, parameter :: k = {size}
integer :: i
{form.variables}
call join()
{form.setup}
do number = 1, last_call
  if (any(number == [integer :: {skipped}])) cycle
  call begin(c_loc({form.first}), {form.words}, [integer :: {picks}])
  {form.scope}
  call judge()
end do
call lf_leave(job)
contains
{form.procedures}
end program
"""

CALLS = """
#define FORM {form.text}
#define OTHER {other}
#include "calls.inc"
"""


def source_of(form):
    calls = CALLS.format(form=form, other="complexes" if form.is_complex else "reals")
    skipped = form.skipped + (DEALING_CALLS if len(form.picks) == 1 else ())
    text = PROGRAM.format(form=form, size=len(form.picks) // (2 if form.is_complex else 1),
                          picks=", ".join(map(str, form.picks)),
                          skipped=", ".join(map(str, skipped)))
    return text.replace("CALLS", calls)


class Matrix:
    def __init__(self, options, folder):
        self.options = options
        self.folder = folder
        self.judge = folder / "forms.o"
        built = self.compile(folder, FAMILIES, "-c", HERE / "forms.F90", "-o", self.judge)
        if built.returncode != 0:
            sys.exit(built.stdout)

    def compile(self, folder, families, *arguments):
        return run(folder, self.options.compiler, "-ffree-line-length-none", f"-I{HERE}",
                   f"-I{self.folder}", f"-I{self.options.modules}", f"-{self.options.level}",
                   *(f"-D{family.upper()}" for family in families), *arguments)

    def outcomes(self, number, form):
        """Maps each family to its outcome, and gives the lines that explain them."""
        folder = self.folder / str(number)
        folder.mkdir()
        (folder / "form.F90").write_text(source_of(form))

        def build(families):
            return self.compile(folder, families, "-c", "form.F90")

        outcomes = {family: "n/a" for family in FAMILIES}
        notes = []
        families = list(form.families)
        if build(families).returncode != 0:
            for family in form.families:
                built = build([family])
                if built.returncode != 0:
                    families.remove(family)
                    outcomes[family] = compile_outcome(built.stdout)
                    notes.append(built.stdout)
            # Even with no family left, this shows that only the calls were at fault.
            built = build(families)
            if built.returncode != 0:
                return dict.fromkeys(FAMILIES, "BROKEN"), [built.stdout]
        if families:
            notes += self.try_calls(folder, families, outcomes)
        return outcomes, notes

    def try_calls(self, folder, families, outcomes):
        libraries = self.options.libraries
        ran = self.compile(folder, [], "form.o", self.judge, *libraries, "-o", "form",
                           f"-Wl,-rpath,{pathlib.Path(libraries[-1]).parent}")
        if ran.returncode == 0:
            ran = run(folder, self.options.launcher, "run", "--nodes", "2", "--heap", "8MiB", "--",
                      "./form")
        lines = ran.stdout.splitlines()
        for family in families:
            seen = {line.split()[2] for line in lines if line.startswith(family + " ")}
            if "wrong" in seen:
                outcomes[family] = "WRONG"
            elif ran.returncode != 0 or not seen:
                outcomes[family] = "BROKEN"
            else:
                outcomes[family] = "/".join(sorted(seen, reverse=True))
        return [line for line in lines if not line.endswith(" right")]


def run(folder, *command):
    return subprocess.run(command, cwd=folder, env=dict(os.environ, LC_ALL="C"), text=True,
                          stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                          stderr=subprocess.STDOUT, timeout=200)


def compile_outcome(messages):
    if "internal compiler error" in messages:
        return "compiler crash"
    # Any other error would be the test's own.
    errors = [line for line in messages.splitlines() if "Error:" in line]
    is_refusal = errors and all("no specific" in line or "lf_array" in line for line in errors)
    return "no compile" if is_refusal else "BROKEN"


def is_allowed(form, family, outcome):
    if family in form.must_work:
        return outcome == "right"
    if family in form.undiagnosed:
        return outcome != "BROKEN"
    return outcome not in ("WRONG", "BROKEN")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--compiler", required=True)
    parser.add_argument("--level", required=True, help="such as O2")
    parser.add_argument("--modules", required=True, help="the folder of landfall.mod")
    parser.add_argument("--libraries", required=True, nargs=2, help="the module's, and Landfall")
    parser.add_argument("--launcher", required=True)
    parser.add_argument("--jobs", type=int, default=2)
    parser.add_argument("--only", default="", help="part of a form's name")
    options = parser.parse_args()
    forms = [form for form in FORMS if options.only in form.name]

    failures = []
    with tempfile.TemporaryDirectory() as folder, \
            concurrent.futures.ThreadPoolExecutor(options.jobs) as pool:
        matrix = Matrix(options, pathlib.Path(folder))
        print("| Form |", " | ".join(FAMILIES), "|\n" + "|---" * (len(FAMILIES) + 1) + "|")
        results = pool.map(matrix.outcomes, range(len(forms)), forms)
        for form, (outcomes, notes) in zip(forms, results):
            print(f"| {form.name} |", " | ".join(outcomes.values()), "|", flush=True)
            failed = [family for family in FAMILIES
                      if not is_allowed(form, family, outcomes[family])]
            if failed:
                failures.append(f"{form.name} fails in {', '.join(failed)}:\n" + "\n".join(notes))
    sys.exit("\n\n".join(failures) or None)


if __name__ == "__main__":
    main()
