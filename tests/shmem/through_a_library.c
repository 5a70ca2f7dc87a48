/* Links only a library, so the C library comes before liblandfall_shmem. */
int main_of_library(int argc, char** argv);

int main(int argc, char** argv) { return main_of_library(argc, argv); }
