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

## Arrays under GCC

GCC 12 and 13 take a cast to `struct A { int* p[1]; }` for a constant, so a class with a constructor could hide an array of pointers. GCC 15 does not.

| Option | Outcome |
|---|---|
| Cast from bytes that are not zero | Still a constant |
| Distrust the cast, and list `complex`, `array` and durations | About 20 lines, but every class with a constructor, such as a vector of three numbers, would need `kIsPlainData`. In thought only. |
| Compare with guessed layouts, by `is_layout_compatible` | Only classes of one kind of number would pass. In thought only. |
| **Read each offset through a pointer to a member** | The same bug lets a cast make such a pointer, and the read is a constant only if its type is right. It sees private members, and a cast back to bytes shows the padding. |

Of 20 plain members in a class with a constructor, 4 now need the line that did not before: two enumerations in a row, an array of them, one of 8 bytes, and `__int128`. All of 10 arrays with pointers are refused.
Judging 64,000 bytes takes GCC 12 from 0.2 s (`double`) to 3 s (`short`), so larger classes need the line too.

The first version accepted everything. GCC tries to fold the initializer of a `const` integer at once, and `__builtin_constant_p` then called every byte padding.
So the method now counts only if it refuses a plain array of pointers. A compiler on which it fails refuses too much, and never too little.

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

The tests pass with GCC 12, 13 and 15, and Clang 14 and 22.
