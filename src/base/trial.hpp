#pragma once
#include <cstdlib>
#define TRIAL(name, fallback) ([] { static const long value = getenv(name) ? atol(getenv(name)) : (fallback); return value; }())
