#pragma once
#include <cstdio>
#include <cstdlib>
#include <map>
#include <string>
namespace landfall {
struct Dbg { std::map<std::string,long> m; ~Dbg(){ if(!getenv("DBG"))return; std::string s; for(auto&[k,v]:m) s+="DBG "+k+" "+std::to_string(v)+"\n"; FILE*f=fopen(getenv("DBG"),"a"); fputs(s.c_str(),f); fclose(f);} };
inline void dbg(const char* k,long n=1){ static const bool on=getenv("DBG"); if(!on) return; thread_local Dbg d; d.m[k]+=n; }
inline long knob(const char* k,long d){ const char*v=getenv(k); return v?atol(v):d; }
#define KNOB(n,d) ([]{ static const long v=landfall::knob(#n,d); return v; }())
}
