# A user's project. The test copies it out of the checkout, with one alltoall source a language.
cmake_minimum_required(VERSION 3.25)
project(Consumer LANGUAGES ${LANGUAGES})

if(GIT_URL)
  include(FetchContent)
  FetchContent_Declare(Landfall GIT_REPOSITORY ${GIT_URL} GIT_TAG main)
  FetchContent_MakeAvailable(Landfall)
else()
  find_package(Landfall 0.1 REQUIRED)
endif()

function(add_program language source library)
  if(language IN_LIST LANGUAGES)
    add_executable(${source}.out ${source})
    target_link_libraries(${source}.out PRIVATE ${library})
  endif()
endfunction()

add_program(CXX alltoall.cpp Landfall::landfall)
add_program(C alltoall.c Landfall::landfall)
add_program(C alltoall_shmem.c Landfall::shmem)
add_program(Fortran alltoall.f90 Landfall::fortran)
file(GENERATE OUTPUT launcher.txt CONTENT $<TARGET_FILE:Landfall::cli>)
