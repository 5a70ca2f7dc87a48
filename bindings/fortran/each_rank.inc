! Includes the file EACH_RANK for arrays of each rank. gfortran 12 confuses a polymorphic one of
! rank 15 with the others.
#define RANKED(name) name/**/_1
#define DIMENSIONS :
#include EACH_RANK
#define RANKED(name) name/**/_2
#define DIMENSIONS :,:
#include EACH_RANK
#define RANKED(name) name/**/_3
#define DIMENSIONS :,:,:
#include EACH_RANK
#define RANKED(name) name/**/_4
#define DIMENSIONS :,:,:,:
#include EACH_RANK
#define RANKED(name) name/**/_5
#define DIMENSIONS :,:,:,:,:
#include EACH_RANK
#define RANKED(name) name/**/_6
#define DIMENSIONS :,:,:,:,:,:
#include EACH_RANK
#define RANKED(name) name/**/_7
#define DIMENSIONS :,:,:,:,:,:,:
#include EACH_RANK
#define RANKED(name) name/**/_8
#define DIMENSIONS :,:,:,:,:,:,:,:
#include EACH_RANK
#define RANKED(name) name/**/_9
#define DIMENSIONS :,:,:,:,:,:,:,:,:
#include EACH_RANK
#define RANKED(name) name/**/_10
#define DIMENSIONS :,:,:,:,:,:,:,:,:,:
#include EACH_RANK
#define RANKED(name) name/**/_11
#define DIMENSIONS :,:,:,:,:,:,:,:,:,:,:
#include EACH_RANK
#define RANKED(name) name/**/_12
#define DIMENSIONS :,:,:,:,:,:,:,:,:,:,:,:
#include EACH_RANK
#define RANKED(name) name/**/_13
#define DIMENSIONS :,:,:,:,:,:,:,:,:,:,:,:,:
#include EACH_RANK
#define RANKED(name) name/**/_14
#define DIMENSIONS :,:,:,:,:,:,:,:,:,:,:,:,:,:
#include EACH_RANK
#undef EACH_RANK
