// Must not compile: CALL would copy only the address of the values.
#include <vector>

#include "landfall/landfall.hpp"

struct Field {
  int count;
  double* values;
};

#ifdef CALL
void use(landfall::Job& job, Field& field, std::vector<Field>& fields) { CALL; }
#endif
