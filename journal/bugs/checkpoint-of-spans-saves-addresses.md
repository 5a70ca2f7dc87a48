# A checkpoint of spans or pointers saved their addresses

**Found by** an independent tester (a model), part: operator.

**How it showed** `checkpoint` and `restore` took a vector of spans or an array of pointers, and `restore` a
temporary. It then returned the step without the state.

**Cause** `Saveable` refused a pointer only as a single value, and `restore` bound any rvalue.

**Fix** Elements that are pointers or spans, at any depth of arrays, do not compile. Nor does a restore into a
temporary, unless that is a view.

**What is left** C++20 cannot see a pointer inside a struct.

**Cost** A program that wraps memory in a temporary range of its own must name that range, or mark it as a
view.

**Test** `restart.Saveable.IsNoArrayOfAddresses` and `restart.Saveable.IsNotRestoredIntoATemporary`.
