#ifndef LANDFALL_EXPORT_H
#define LANDFALL_EXPORT_H

/* The shared libraries hide every symbol that lacks this mark. */
#define LANDFALL_API __attribute__((visibility("default")))

#endif
