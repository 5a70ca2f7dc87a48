# Pointers in C++ types

## The problem

`struct Field { int count; double* values; }` is trivially copyable. A checkpoint saved its address and a broadcast sent it, with no
error. Only pointers and spans as the elements of a checkpoint were refused. C++20 cannot list a type's members, and a false refusal of
plain data seemed worse than a miss, since the program is right. [That choice was later reversed](bugs/hidden-pointer-is-saved-as-address.md).

## Options

| Option | Outcome |
|---|---|
| Whether `std::bit_cast` is a constant expression | It sees private members, but fails for a union too, and so for `optional<double>`. It now judges what the probes cannot see. |
| Structured bindings | An anonymous union, or members in both a base and the class, is a hard error. In thought only. |
| Initialize from a list of probes that convert to anything | Arrays are flattened, so a pointer behind `double u[1000][1000]` is out of reach. With lists of up to 200 for every type, the test file took 21 s to compile. |
| **Skip members with `{}`, and then probe one** | It passes arrays of any size. No pack expands to `{}`, so macros write 64 positions. |

The lists of probes remain for aggregates with more members, or with one that has no default, such as a `reference_wrapper`. The test
file then takes 4.4 s, for some 400 types and GoogleTest.

A member is refused only if a probe for any type initializes it, and a probe for plain types does not. So whatever confuses both counts as plain.

## Wrong guesses

- A deleted conversion was to stop the plain probe. Clang 14 then tries the nested aggregate's first member, and missed a pointer in its
  second. A private conversion stops both compilers.
- With a `const` conversion, `variant<int, int*>` took the probe as an `int`. The refusing one now binds an rvalue.
- The probes had no bodies, which Clang demands for `optional` of a local type.
- A class whose template constructor takes whatever converts to `double` took only the probe for any type, and was refused. Making both
  convert to a value mended GCC. Clang also chose by which conversion had a constraint. The two are now one template, and another pair finds references.
- clang-tidy 22 did not finish the test file in 7 minutes. We blamed its array of a million elements, but one of four was slow too. The cause was
  the 200 lists for each aggregate that no list initializes. Those now end at 32, and it takes 27 s on a busy machine.
- A class that is a range was judged by its elements. But a table of letters may make `string_view`s as it is read, so that rule is gone.

The tests pass with GCC 12, and Clang 14 and 22.
