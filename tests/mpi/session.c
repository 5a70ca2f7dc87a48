/* A session that begins before MPI_Init and ends after MPI_Finalize, with a request that is used
 * on both sides of that. The job has ended by then, so the request must be MPI's. */

#include <mpi.h>
#include <stddef.h>

enum { kRanks = 6 };

int main(void) {
  MPI_Session session = MPI_SESSION_NULL;
  MPI_Group group = MPI_GROUP_NULL;
  MPI_Comm all = MPI_COMM_NULL;
  MPI_Comm part = MPI_COMM_NULL;
  MPI_Request request = MPI_REQUEST_NULL;
  int send[kRanks];
  int receive[kRanks];
  int level = 0;
  int rank = 0;
  int wrong = 0;
  MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &session);
  MPI_Group_from_session_pset(session, "mpi://WORLD", &group);
  MPI_Comm_create_from_group(group, "test", MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &all);
  MPI_Group_free(&group);
  MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_split(all, 0, 0, &part);
  MPI_Comm_rank(part, &rank);
  MPI_Alltoall_init(send, 1, MPI_INT, receive, 1, MPI_INT, part, MPI_INFO_NULL, &request);
  for (int step = 0; step < 2; ++step) {
    if (step == 1) MPI_Finalize();
    for (int i = 0; i < kRanks; ++i) send[i] = 10 * step + rank;
    MPI_Start(&request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    for (int i = 0; i < kRanks; ++i) wrong += receive[i] != 10 * step + i;
  }
  MPI_Request_free(&request);
  MPI_Comm_free(&part);
  MPI_Comm_free(&all);
  MPI_Session_finalize(&session);
  return wrong != 0;
}
